// The driver for `amalgam gateway`, on the client of the Node example.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { Problem, Txn, request, serve } from "../../../../../examples/node/gateway.mjs";

const bytes = (data) =>
  typeof data === "string" ? Buffer.from(data) : Buffer.from(data.base64, "base64");

// It does not use Txn.send or Txn.commit, so that each answer is the gateway's own.
let owned;
const send = (operation, body = {}) => owned.post(operation, body);

async function end(operation) {
  const answer = await send(operation);
  owned = answer.handle && new Txn(answer);
  return answer.token;
}

async function obey(command, ...words) {
  switch (command) {
    case "begin": {
      if (owned) await end("abort");
      const begun = await request("transactions", { timeout_ms: Number(words[0]) });
      owned = new Txn(begun);
      return begun.id;
    }
    case "call": {
      const payload = { base64: Buffer.from(words[2], "hex").toString("base64") };
      const call = { host: Number(words[0]), service: words[1], request: payload };
      return bytes((await send("call", call)).reply).toString("hex");
    }
    case "plan": {
      const [key, host, store, ...rest] = words;
      const calls = [];
      for (let at = 0; at < rest.length; at += 3) {
        const payload = { base64: Buffer.from(rest[at + 2], "hex").toString("base64") };
        calls.push({ host: Number(rest[at]), service: rest[at + 1], request: payload });
      }
      const once = key === "-" ? undefined : { key, host: Number(host), store };
      const { replies } = await request("plan", { calls, once });
      return replies.map((it) => bytes(it).toString("hex")).join();
    }
    case "resolve":
      for (; ; await sleep(10)) {
        const { outcome } = await request(`outcomes/${words[0]}`);
        if (outcome !== "undecided") return { took_effect: "committed", no_effect: "aborted" }[outcome];
      }
    case "take-over":
      return void (owned = new Txn(await request("take-over", { token: words[0] })));
    case "confirm":
      return void (await send(command));
    default:
      return end(command);
  }
}

async function step(txn, verb, key, value, ...rest) {
  switch (verb) {
    case "put":
    case "append":
    case "delete":
      await txn.send(verb, { key, value });
      return "";
    case "get":
      return (await txn.send("get", { key })).value ?? "none";
    case "add":
      return `${(await txn.send("add", { key, delta: Number(value), min: 0 })).added}`;
    case "scan": {
      const { entries } = await txn.send("scan", { prefix: key });
      return entries.map((it) => `${it.key}=${it.value},`).join("");
    }
    case "call": {
      const call = { host: Number(key), service: value, request: rest.join(" ") };
      return (await txn.send("call", call)).reply;
    }
    case "both": {
      const requests = rest.join(" ").replaceAll(", ", "; ").split(" & ");
      return (await Promise.all(requests.map((it) => step(txn, "call", key, value, it)))).join("");
    }
    case "reject":
      throw new Problem({ error: "rejected", message: "no" });
    default:
      throw new Error("the handler was told to fail");
  }
}

if (process.argv[2] === "store") {
  await serve(process.argv[3], async (txn, payload) => {
    const text = bytes(payload).toString();
    if (text.startsWith("=") || bytes(payload)[0] === 0xff) return payload;
    let result;
    for (const each of text.split("; ")) result = await step(txn, ...each.split(" "));
    return result;
  });
}
for await (const line of createInterface({ input: process.stdin })) {
  try {
    console.log(`ok ${(await obey(...line.split(" "))) ?? ""}`);
  } catch (it) {
    if (!(it instanceof Problem)) throw it;
    const detail = it.error === "rejected" ? it.message : (it.reason ?? "");
    console.log(`${it.error} ${detail} ${it.plan_call ?? ""}`);
  }
}
