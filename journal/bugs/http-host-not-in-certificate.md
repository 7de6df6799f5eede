# A certificate did not name the host of `http_address`

**Who found it.** A model-labelled tester of the guards and limits.

**How it showed.** With `http_address` on a management interface, HTTPS clients rejected `/metrics`, while `doctor` passed the certificate.

**Cause.** The list of a certificate's hosts, which `doctor` shares, had only the peer and client addresses.

**Fix.** It includes `http_address`.

**Cost.** `doctor` fails for such a certificate until it is renewed.

**Test.** `test_certificate_names_the_host_of_the_http_address`.
