// Usage: node resolve_unknown_outcome.js ID DEBIT CREDIT AMOUNT
//
// For a payment with a deadline: one attempt, and after UNKNOWN or a timeout, a final answer instead of a
// retry. TRANSFER.GET would not do, because a delayed request can land after it has found nothing.
// TRANSFER.RESOLVE voids an absent id.
import { connectPrimary, isRetryable, parseMap, runWithRetry } from "./client.js";

if (process.argv.length !== 6) throw new Error("Usage: node resolve_unknown_outcome.js ID DEBIT CREDIT AMOUNT");
const [transferId, debit, credit, amount] = process.argv.slice(2);
const primary = connectPrimary();
try {
  await primary.call("TRANSFER", transferId, debit, credit, amount);
  console.log("committed");
} catch (error) {
  if (error.message.startsWith("DECLINED")) {
    console.log("declined");
  } else if (isRetryable(error)) {
    console.error(`resolving after: ${error.message}`);
    console.log(parseMap(await runWithRetry(primary, ["TRANSFER.RESOLVE", transferId])).status);
  } else {
    throw error;
  }
}
primary.disconnect();
