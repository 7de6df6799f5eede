# A node that once used blob files deleted the last copy of its payloads

- **Found by** a model-labelled tester.
- **Showed.** A node was switched from `"blob"` back to `"log"`, and was later rebuilt from an incomplete member. 451 of 500 payloads were then in no file.
- **Cause.** Whether a node accepted an incomplete store depended on its current setting, and not on what its store held.
- **Fix.** The node looks for a payload in its store at the start. If the store does not open, the headers of its blob files decide. A resumed copy is checked again. Where the source has only a damaged frame, the old store supplies its payloads. If the new store relies on the archive for some, the old one is moved aside instead of deleted.
- **Test.** `NodeThatOnceUsedBlobFilesTakesNoIncompleteStore` and `OldStoreSuppliesThePayloadsOfADamagedFrame`.
- **Cost.** Such a node copies the old log before it becomes a voter. While no member is complete, it is not rebuilt, and its payloads are kept but not served.
