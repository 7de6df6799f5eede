# An unauthenticated client could lift its request limits

- **Found by** a model-labelled tester of the guards and limits.
- **Showed** as a request of 14 MiB that a node buffered before `AUTH`.
- **Cause.** After a command of more than 64 arguments, the session freed the parser's memory by replacing it with one that had the default limits.
  Inline commands were not held to the limit of 16 arguments, so one could get that far.
- **Fix.** `RequestParser::release_memory` keeps the limits, and inline commands obey the argument limit, on monitors too.
- **Cost.** None.
- **Test.** `LongInlineCommandDoesNotLiftTheUnauthenticatedLimits`.
