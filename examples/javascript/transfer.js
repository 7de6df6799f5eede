// Usage: node transfer.js ID DEBIT CREDIT AMOUNT
//
// The gateway resends the transfer through a failover. If this program fails instead, run it again with the same
// id: the money moves once.
import { connectGateway } from "./client.js";

if (process.argv.length !== 6) throw new Error("Usage: node transfer.js ID DEBIT CREDIT AMOUNT");
const [transferId, debit, credit, amount] = process.argv.slice(2);
const client = connectGateway();
try {
  console.log("committed at", await client.call("TRANSFER", transferId, debit, credit, amount));
} catch (error) {
  if (!error.message.startsWith("DECLINED")) throw error;
  console.log(error.message); // As final as a commit.
}
client.disconnect();
