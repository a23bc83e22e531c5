// The client against four validator processes. It builds wickerline with Go, unless
// WICKERLINE_BINARY names one.
import assert from "node:assert/strict";
import { execFile, spawn, type ChildProcess } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { computeHash, encodeInt64, encodeList, encodeString8, encodeTag } from "../src/codec.js";
import { encodeValidator } from "../src/epoch.js";
import { Client, parseGenesis, RefusalError, SigningKey, Verifier, type Operation } from "../src/index.js";
import { REPOSITORY_DIRECTORY } from "./vectors.js";

const runProgram = promisify(execFile);

describe("devnet", { timeout: 300_000 }, () => {
  const workDirectory = mkdtempSync(join(tmpdir(), "wickerline-typescript-"));
  const devnetDirectory = join(workDirectory, "devnet");
  const genesisFile = join(devnetDirectory, "genesis.json");
  const binary = process.env.WICKERLINE_BINARY ?? join(workDirectory, "wickerline");
  let devnet: ChildProcess | undefined;
  let endpoints: string[];

  const getKeyFile = (firm: string, role: string) => join(devnetDirectory, firm, "keys", `${role}.key`);
  const readKey = (firm: string, role: string) => SigningKey.parsePem(readFileSync(getKeyFile(firm, role), "utf8"));
  const createVerifier = () => new Verifier(parseGenesis(readFileSync(genesisFile, "utf8")));
  const createClient = (verifier = createVerifier(), key = readKey("firm-000", "payment")) =>
    new Client({ verifier, signer: "firm-000", key, endpoints });
  const createIdentity = () => ({ id: randomUUID(), createdAtMs: BigInt(Date.now()) });
  const createTransfer = (amount: bigint) =>
    ({
      kind: "transfer",
      ...createIdentity(),
      debit: "firm-000/EUR",
      credit: "firm-001/EUR",
      currency: "EUR",
      amount,
      memo: "Rechnung № 7",
    }) as const;

  async function verifyWithGoClient(receiptText: string): Promise<void> {
    const receiptFile = join(workDirectory, "receipt.json");
    writeFileSync(receiptFile, receiptText);
    assert.match(
      (await runProgram(binary, ["receipt", "verify", receiptFile, "--genesis", genesisFile])).stdout,
      /settled/,
    );
  }

  /** Returns a governance change of docs/formats.md that doubles the stake of firm-001. */
  function createStakeChange(verifier: Verifier): Operation {
    const firm = encodeValidator({
      name: "firm-001",
      site: "",
      stake: 2n,
      consensusKey: Buffer.alloc(32),
      peerAddress: "",
    });
    const action = Buffer.concat([
      encodeString8("set_stake"),
      firm,
      encodeList([]),
      encodeList([]),
      encodeInt64(0n),
      encodeInt64(0n),
    ]);
    const body = Buffer.concat([
      Buffer.of(1),
      verifier.chainId,
      encodeString8(""),
      encodeInt64(BigInt(Date.now() + 3_600_000)),
      encodeList([action]),
    ]);
    const message = Buffer.concat([encodeTag("change-signature"), computeHash(encodeTag("change"), body)]);
    const signatures = ["firm-000", "firm-001", "firm-002"]
      .map((name) => readKey(name, "consensus"))
      .map((key) => Buffer.concat([key.publicKey, key.signMessage(message)]));
    return {
      kind: "govern",
      ...createIdentity(),
      payload: Buffer.concat([body, encodeList(signatures.sort(Buffer.compare))]),
    };
  }

  before(async () => {
    if (!process.env.WICKERLINE_BINARY)
      await runProgram("go", ["build", "-o", binary, "./cmd/wickerline"], { cwd: REPOSITORY_DIRECTORY });
    const child = spawn(
      binary,
      ["devnet", "--directory", devnetDirectory, "--first-port", String(randomInt(20_000, 30_000))],
      { stdio: ["ignore", "pipe", "inherit"] },
    );
    devnet = child;
    await new Promise<void>((resolve, reject) => {
      let output = "";
      child.stdout.on("data", (chunk) => (output += chunk).includes("The network is ready") && resolve());
      child
        .once("error", reject)
        .once("exit", (code) => reject(new Error(`devnet exited with code ${code}: ${output}`)));
    });
    const layout: { members: { api_address: string }[] } = JSON.parse(
      readFileSync(join(devnetDirectory, "devnet.json"), "utf8"),
    );
    endpoints = layout.members.map((member) => member.api_address);
  });

  after(async () => {
    if (devnet?.kill("SIGINT")) await once(devnet, "exit");
    rmSync(workDirectory, { recursive: true });
  });

  test("an ID has one outcome across retry, conflict, cancel and look-up", async () => {
    const client = createClient();
    const transfer = createTransfer(1250n);
    assert.equal(await client.getReceipt(transfer.id), undefined);
    const original = await client.submitOperation(transfer);
    assert.deepEqual([original.result.outcome, original.result.original], ["settled", undefined]);
    const position = { height: original.commit.header.height, index: original.index };
    for (const receipt of [await client.submitOperation(transfer), (await client.getReceipt(transfer.id))!]) {
      assert.deepEqual(
        receipt.result.original ?? { height: receipt.commit.header.height, index: receipt.index },
        position,
      );
    }
    assert.equal((await client.submitOperation({ ...transfer, amount: 1n })).result.outcome, "conflict");
    assert.equal(
      (await client.submitOperation({ kind: "cancel", id: transfer.id, createdAtMs: transfer.createdAtMs })).result
        .outcome,
      "settled",
    );
  });

  test("each operation of a batch gets its own receipt", async () => {
    const client = createClient();
    const operations = Array.from({ length: 37 }, (_, index) => createTransfer(index === 20 ? 2n ** 62n + 1n : 1n));
    await client.submitOperation(operations[5]!); // The answer then spans two blocks.
    const receipts = await client.submitBatch(operations);
    assert.deepEqual(
      receipts.map(({ operation }) => operation),
      operations,
    );
    assert.deepEqual(
      receipts.map(({ result }) => result.reason || result.outcome),
      operations.map(({ amount }) => (amount > 1n ? "insufficient_funds" : "settled")),
    );
  });

  test("a key of another firm is refused", async () => {
    await assert.rejects(
      createClient(createVerifier(), readKey("firm-001", "payment")).submitOperation(createTransfer(1n)),
      RefusalError,
    );
  });

  test("the example prints a receipt file that the Go client verifies", async () => {
    const example = fileURLToPath(new URL("../examples/transfer.js", import.meta.url));
    const { stdout } = await runProgram(process.execPath, [
      example,
      genesisFile,
      getKeyFile("firm-000", "payment"),
      endpoints.join(),
      "firm-000/EUR",
      "firm-003/EUR",
      "1250",
      "EUR",
    ]);
    await verifyWithGoClient(stdout);
  });

  test("receipts verify through a change of stake", async () => {
    const verifier = createVerifier();
    const client = createClient(verifier);
    const change = await client.submitOperation(createStakeChange(verifier));
    assert.deepEqual([change.result.outcome, change.result.reason], ["settled", ""]);
    let receipt = change;
    while (verifier.getLatestEpoch().number === 0n) receipt = await client.submitOperation(createTransfer(1n));
    assert.deepEqual(
      verifier.getLatestEpoch().validators.map(({ stake }) => stake),
      [1n, 2n, 1n, 1n],
    );
    await verifyWithGoClient(verifier.exportReceipt(receipt));
  });

  test("a submission fails over when the first validator is killed", async () => {
    const client = createClient();
    await client.submitOperation(createTransfer(1n));
    await runProgram(binary, ["devnet", "apply", "kill", "firm-000", "--directory", devnetDirectory]);
    assert.equal((await client.submitOperation(createTransfer(1n))).result.outcome, "settled");
  });
});
