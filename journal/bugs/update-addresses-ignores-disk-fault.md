# `--update-addresses` relied on a moved node that could not flush

**Found by** a model-labelled fixer, by reading.

**Symptom.** The command took a moved node with a full disk for verified, and gave no warning.

**Cause.** No monitor hears a node at its new address, and the command checked the disk and the site only of new members.

**Fix.** It checks a moved member too. One that fails gets a warning, and no write may depend on it.

**Cost.** None.

**Test.** `test_moved_member.py`.
