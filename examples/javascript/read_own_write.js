// Usage: node read_own_write.js ID DEBIT CREDIT AMOUNT
//
// Reads the credited balance on another connection, as another program could. The gateway sends an AFTER read to a
// standby that has the transfer, or else to the primary.
import { connectGateway, parseMap } from "./client.js";

if (process.argv.length !== 6) throw new Error("Usage: node read_own_write.js ID DEBIT CREDIT AMOUNT");
const [transferId, debit, credit, amount] = process.argv.slice(2);
const writer = connectGateway();
const reader = connectGateway();

const position = await writer.call("TRANSFER", transferId, debit, credit, amount);
const account = parseMap(await reader.call("AFTER", position, "ACCOUNT.GET", credit));
console.log(`${credit} has ${account.balance}`);
writer.disconnect();
reader.disconnect();
