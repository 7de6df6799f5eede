// Usage: node snapshot_and_follow.js STATE_FILE
//
// Takes an end-of-day snapshot of the accounts, and then totals every later transfer per account. The totals
// and their position are one file that is replaced atomically, so after a crash of this program or a
// failover, no transfer is missed or repeated. With a database, use one transaction instead.
import { isUtf8 } from "node:buffer";
import fs from "node:fs";
import { connectGateway, parseMap } from "./client.js";

if (process.argv.length !== 3) throw new Error("Usage: node snapshot_and_follow.js STATE_FILE");
const statePath = process.argv[2];
const client = connectGateway();

// Ids are bytes, so those that are not UTF-8 stay Buffers.
function decodeReply(reply) {
  if (Array.isArray(reply)) return reply.map(decodeReply);
  return Buffer.isBuffer(reply) && isUtf8(reply) ? reply.toString() : reply;
}

const runCommand = async (...command) => decodeReply(await client.callBuffer(...command));

// JSON holds only text. In an id that is not UTF-8, a byte from 0x80 on becomes the code point 0xdc00 plus that
// byte, which no UTF-8 id contains.
function encodeId(id) {
  return Buffer.isBuffer(id) ? String.fromCharCode(...[...id].map((byte) => (byte < 0x80 ? byte : 0xdc00 + byte))) : id;
}

// Throws if the node that has the cursor fails. Nothing is stored then, so run the program again.
async function fetchSnapshot() {
  const snapshot = [];
  let cursor = "0", position, accounts;
  do {
    [cursor, position, accounts] = await runCommand("ACCOUNT.SCAN", cursor, "COUNT", 1000);
    snapshot.push(...accounts.map(parseMap).map(({ id, balance }) => [encodeId(id), balance]));
  } while (cursor !== "0");
  return { position, snapshot, totals: [] };
}

function storeState(state) {
  const descriptor = fs.openSync(`${statePath}.new`, "w");
  fs.writeFileSync(descriptor, JSON.stringify(state));
  fs.fsyncSync(descriptor);
  fs.closeSync(descriptor);
  fs.renameSync(`${statePath}.new`, statePath);
}

function applyTransactions(state, transactions) {
  const totals = new Map(state.totals);
  const addAmount = (account, amount) => totals.set(account, String(BigInt(totals.get(account) ?? 0) + amount));
  for (const change of transactions.flatMap((transaction) => transaction.changes.map(parseMap))) {
    if (change.status !== "committed" && change.state !== "settled") continue;
    for (const leg of change.legs?.map(parseMap) ?? [change]) {
      addAmount(encodeId(leg.debit), -BigInt(leg.amount));
      addAmount(encodeId(leg.credit), BigInt(leg.amount));
    }
  }
  return { ...state, position: transactions.at(-1).position, totals: [...totals] };
}

if (!fs.existsSync(statePath)) storeState(await fetchSnapshot());
let state = JSON.parse(fs.readFileSync(statePath, "utf8"));
console.log("following the log");
for (;;) {
  const transactions = await runCommand("LOG.READ", state.position, "BLOCK", 1000);
  if (transactions.length === 0) continue;
  state = applyTransactions(state, transactions.map(parseMap));
  storeState(state);
}
