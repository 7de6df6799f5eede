// Usage: node read_own_write.js ID DEBIT CREDIT AMOUNT
//
// Reads the credited balance on a standby. AFTER makes the standby wait until it has the transfer.
import { connectPrimary, connectStandby, isRetryable, parseMap, runWithRetry } from "./client.js";

if (process.argv.length !== 6) throw new Error("Usage: node read_own_write.js ID DEBIT CREDIT AMOUNT");
const [transferId, debit, credit, amount] = process.argv.slice(2);
const primary = connectPrimary();
const standby = connectStandby();

const position = await runWithRetry(primary, ["TRANSFER", transferId, debit, credit, amount]);
const readCommand = ["AFTER", position, "ACCOUNT.GET", credit];
let source, account;
try {
  [source, account] = ["standby", await standby.call(...readCommand)];
} catch (error) {
  if (!isRetryable(error)) throw error;
  [source, account] = ["primary", await runWithRetry(primary, readCommand)]; // The standby lags or is down.
}
console.log(`${credit} has ${parseMap(account).balance} on the ${source}`);
primary.disconnect();
standby.disconnect();
