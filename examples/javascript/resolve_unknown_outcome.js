// Usage: node resolve_unknown_outcome.js ID DEBIT CREDIT AMOUNT
//
// For a payment with a deadline: one attempt, and after UNKNOWN or a timeout, a final answer instead of a
// retry. TRANSFER.GET would not do, because a delayed request can land after it has found nothing.
// TRANSFER.RESOLVE voids an absent id.
import { connectPrimary, isRetryable, parseMap, runWithRetry } from "./client.js";

if (process.argv.length !== 6) throw new Error("Usage: node resolve_unknown_outcome.js ID DEBIT CREDIT AMOUNT");
const [transferId, debit, credit, amount] = process.argv.slice(2);
const primary = connectPrimary();
const transfer = ["TRANSFER", transferId, debit, credit, amount];

async function resolveOutcome() {
  if (parseMap(await runWithRetry(primary, ["TRANSFER.RESOLVE", transferId])).status === "voided") return "voided";
  // The id is decided, so this moves no money. It fails with CONFLICT if the id belongs to another payment.
  await runWithRetry(primary, transfer);
  return "committed";
}

async function attemptTransfer() {
  try {
    await primary.call(...transfer);
    return "committed";
  } catch (error) {
    if (!isRetryable(error)) throw error;
    console.error(`resolving after: ${error.message}`);
    return resolveOutcome();
  }
}

try {
  console.log(await attemptTransfer());
} catch (error) {
  if (!error.message.startsWith("DECLINED")) throw error;
  console.log("declined");
}
primary.disconnect();
