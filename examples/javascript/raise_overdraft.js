// Usage: node raise_overdraft.js ACCOUNT AMOUNT
//
// Reads an account and updates it. IFVERSION refuses the update if another came first, so neither a concurrent task
// nor a delayed copy of this write can undo a newer overdraft. Unlike WATCH, it works on a client that tasks share.
import { connectGateway, parseMap } from "./client.js";

if (process.argv.length !== 4) throw new Error("Usage: node raise_overdraft.js ACCOUNT AMOUNT");
const [accountId, amount] = process.argv.slice(2);
const client = connectGateway();
for (;;) {
  const account = parseMap(await client.call("ACCOUNT.GET", accountId));
  const overdraft = String(BigInt(account.overdraft) + BigInt(amount));
  try {
    await client.call("ACCOUNT.UPDATE", accountId, "OVERDRAFT", overdraft, "IFVERSION", account.version);
    console.log(`${accountId} has an overdraft of ${overdraft}`);
    break;
  } catch (error) {
    if (!error.message.startsWith("CONFLICT")) throw error;
  }
}
client.disconnect();
