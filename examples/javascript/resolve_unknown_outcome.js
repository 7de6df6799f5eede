// Usage: node resolve_unknown_outcome.js ID DEBIT CREDIT AMOUNT
//
// For a payment with a deadline. BEFORE declines the transfer if it is logged late. If the attempt fails, as in an
// outage beyond the gateway's hold_timeout, TRANSFER.RESOLVE gives the final answer: it voids an absent id.
// TRANSFER.GET would not do, because a delayed request can land after it has found nothing.
import { setTimeout } from "node:timers/promises";
import { connectGateway, parseMap } from "./client.js";

const DEADLINE_MS = 20_000;

if (process.argv.length !== 6) throw new Error("Usage: node resolve_unknown_outcome.js ID DEBIT CREDIT AMOUNT");
const [transferId, debit, credit, amount] = process.argv.slice(2);
const client = connectGateway();
const transfer = ["TRANSFER", transferId, debit, credit, amount];

const isFinal = (error) => error.name === "ReplyError" && !/^(UNKNOWN|NOQUORUM|BUSY|TRYAGAIN)/.test(error.message);

async function runUntilFinal(...command) {
  for (;;) {
    try {
      return await client.call(...command);
    } catch (error) {
      if (isFinal(error)) throw error;
    }
    await setTimeout(100);
  }
}

async function attemptTransfer() {
  try {
    await client.call("BEFORE", Date.now() + DEADLINE_MS, ...transfer);
    return "committed";
  } catch (error) {
    if (isFinal(error)) throw error;
    console.error(`resolving after: ${error.message}`);
  }
  if (parseMap(await runUntilFinal("TRANSFER.RESOLVE", transferId)).status === "voided") return "voided";
  // The id is decided, so this moves no money. It fails with CONFLICT if the id belongs to another payment.
  await runUntilFinal(...transfer);
  return "committed";
}

try {
  console.log(await attemptTransfer());
} catch (error) {
  if (!error.message.startsWith("DECLINED")) throw error;
  console.log("declined");
}
client.disconnect();
