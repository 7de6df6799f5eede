# A frame counted as lost although each of its bytes existed

- **Found by** a model-labelled review of release 0.4.0.
- **Showed.** By reading: if each copy of a frame is damaged in another sector, no member supplies it.
- **Cause.** The repair accepted only a whole frame from other members.
- **Fix.** The node replaces the sectors of its own copy by those of the damaged or incomplete copy of a member, from the first on, until the checksums match. So the node whose damage comes first obtains the frame, and the others repair from it. Trying every subset of the differing sectors was rejected, because one zeroed range of 64 KiB has 128. Copies whose damage alternates (one has the first and the third bad sector, the only other one the second) are still not combined.
- **Test.** `CopiesThatAreDamagedInDifferentSectorsAreCombined` and `CopiesThatAreDamagedInOneSectorRepairNothing`.
- **Cost.** One read of the own copy for each damaged copy that arrives.
