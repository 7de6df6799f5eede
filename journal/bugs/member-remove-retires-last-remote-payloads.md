# "Retiring members" gave up the remote site's last copy of old payloads

A model-labelled tester of the operator's tools found this on 0.4.0: after the runbook and the loss of `main`, 65 to 73 of 80 sampled payloads were gone. Another tester found it independently, and [that entry](member-remove-drops-site-payloads.md) has the cause, the fix and the test.
