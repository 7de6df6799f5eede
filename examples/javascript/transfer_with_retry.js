// Usage: node transfer_with_retry.js ID DEBIT CREDIT AMOUNT
//
// Every attempt has the same id, so the money moves once, whatever fails in between.
import { connectPrimary, runWithRetry } from "./client.js";

if (process.argv.length !== 6) throw new Error("Usage: node transfer_with_retry.js ID DEBIT CREDIT AMOUNT");
const [transferId, debit, credit, amount] = process.argv.slice(2);
const primary = connectPrimary();
try {
  console.log("committed at", await runWithRetry(primary, ["TRANSFER", transferId, debit, credit, amount]));
} catch (error) {
  if (!error.message.startsWith("DECLINED")) throw error;
  console.log(error.message); // As final as a commit.
}
primary.disconnect();
