// A network of validator processes that require mutual TLS. It builds wickerline with Go, unless WICKERLINE_BINARY
// names one.
import { execFile, spawn } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { Client, parseGenesis, SigningKey, Verifier, type ClientOptions, type Transfer } from "../src/index.js";
import { REPOSITORY_DIRECTORY } from "./vectors.js";

export const runProgram = promisify(execFile);

export type Devnet = Awaited<ReturnType<typeof startDevnet>>;

export function createIdentity() {
  return { id: randomUUID(), createdAtMs: BigInt(Date.now()) };
}

export function createTransfer(amount: bigint, fields: Partial<Transfer> = {}): Transfer {
  return {
    kind: "transfer",
    ...createIdentity(),
    debit: "firm-000/EUR",
    credit: "firm-001/EUR",
    currency: "EUR",
    amount,
    ...fields,
  };
}

async function findBinary(): Promise<string> {
  // This prints the path of the program in Go's build cache.
  const buildBinary = () => runProgram("go", ["tool", "-n", "wickerline"], { cwd: REPOSITORY_DIRECTORY });
  return process.env.WICKERLINE_BINARY ?? (await buildBinary()).stdout.trim();
}

export async function startDevnet(...flags: string[]) {
  const binary = await findBinary();
  const workDirectory = mkdtempSync(join(tmpdir(), "wickerline-typescript-"));
  const directory = join(workDirectory, "devnet");
  const firstPort = String(randomInt(20_000, 30_000));
  const devnetArguments = [
    "devnet",
    "--directory",
    directory,
    "--first-port",
    firstPort,
    "--set",
    "api.require_tls=true",
    ...flags,
  ];
  const child = spawn(binary, devnetArguments, { stdio: ["ignore", "pipe", "inherit"] });
  await new Promise<void>((resolve, reject) => {
    let output = "";
    child.stdout.on("data", (chunk) => (output += chunk).includes("The network is ready") && resolve());
    child.once("error", reject).once("exit", (code) => reject(new Error(`devnet exited with code ${code}: ${output}`)));
  });
  const layout: { members: { api_address: string }[] } = JSON.parse(
    readFileSync(join(directory, "devnet.json"), "utf8"),
  );
  const endpoints = layout.members.map((member) => `https://${member.api_address}`);
  const genesisFile = join(directory, "genesis.json");
  const getKeyFile = (firm: string, role = "payment") => join(directory, firm, "keys", `${role}.key`);
  const readKey = (path: string) => SigningKey.parsePem(readFileSync(path, "utf8"));
  const createVerifier = () => new Verifier(parseGenesis(readFileSync(genesisFile, "utf8")));
  const runCommand = async (...commandLine: string[]) =>
    (await runProgram(binary, commandLine, { cwd: workDirectory })).stdout;
  const runClientCommand = async (firm: string, ...commandLine: string[]) => {
    const identity = [
      "--genesis",
      genesisFile,
      "--signer",
      firm,
      "--key",
      getKeyFile(firm),
      "--endpoint",
      endpoints.join(),
    ];
    return JSON.parse(await runCommand(...commandLine, ...identity, "--json"));
  };
  const submitChange = async (keyFiles: string[], changeFile: string) => {
    await runCommand("governance", "sign", changeFile, ...keyFiles.flatMap((path) => ["--key", path]));
    await runClientCommand("firm-000", "governance", "submit", changeFile);
  };
  return {
    submitChange,
    workDirectory,
    endpoints,
    genesisFile,
    getKeyFile,
    readKey,
    createVerifier,
    runCommand,
    runClientCommand,
    async generateKey(name: string) {
      const publicKey = (await runCommand("keys", "generate", name)).trim();
      const path = join(workDirectory, name);
      return { path, publicKey, key: readKey(path) };
    },
    createClient: (signer = "firm-000", options: Partial<ClientOptions> = {}) =>
      new Client({ verifier: createVerifier(), signer, key: readKey(getKeyFile(signer)), endpoints, ...options }),
    applyAction: (action: string, firm: string) =>
      runCommand("devnet", "apply", action, firm, "--directory", directory),
    /** Proposes a governance change, signs it with keyFiles and submits it. */
    async applyChange(keyFiles: string[], ...proposal: string[]): Promise<void> {
      const changeFile = `${randomUUID()}.json`;
      await runCommand("governance", "propose", "--genesis", genesisFile, "--output", changeFile, ...proposal);
      await submitChange(keyFiles, changeFile);
    },
    async stop(): Promise<void> {
      if (child.kill("SIGINT")) await once(child, "exit");
      rmSync(workDirectory, { recursive: true });
    },
  };
}
