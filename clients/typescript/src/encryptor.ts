import { isDeepStrictEqual } from "node:util";
import { awaitSharedRead, type SharedRead } from "./deadlines.js";
import { FormatError, KeyCannotSignError, NoEncryptionKeyError, requireFormat } from "./errors.js";
import { Keyring, mergeDetails, removeRemittance } from "./keyring.js";
import { convertPublicKey, type SigningKey } from "./keys.js";
import type { Network } from "./network.js";
import { encodeContent, getAccountOwner, getTerms, type Operation, type OperationFields } from "./operation.js";
import { fetchMembers, type Member } from "./state_reads.js";

/** After the first, the members' keys are read again in the background; after the second, they are not used. */
const KEY_REFRESH_AGE_MS = 30_000;
const MAX_KEY_AGE_MS = 120_000;
/** The age of the members' keys against which approvals are checked. */
const MAX_APPROVAL_KEY_AGE_MS = 5000;

export interface EncryptorOptions {
  signer: string;
  key: SigningKey;
  encryptionKeys: readonly SigningKey[];
  publicMemos: boolean;
}

/** The members' proven keys at one time. */
interface KeyDirectory {
  requestedAtMs: number;
  members: Map<string, Member>;
  /** The X25519 form of the encryption keys that were needed so far, by member. */
  convertedKeys: Map<string, Buffer>;
}

/** Encrypts the details of a client's operations for the current keys of their recipients. */
export class Encryptor {
  readonly keyring: Keyring;
  #directory: KeyDirectory | undefined;
  #fetch: SharedRead<KeyDirectory> | undefined;

  constructor(
    private readonly options: EncryptorOptions,
    private readonly network: Network,
  ) {
    this.keyring = new Keyring(network.verifier.chainId, [options.key, ...options.encryptionKeys]);
  }

  /** Returns operation as it will be signed: with its memo and details, and those of its own legs, encrypted. */
  async encryptDetails(operation: Operation, deadlineMs: number): Promise<Operation> {
    const { signer, publicMemos } = this.options;
    if (operation.kind === "group" && operation.legs?.some(mergeDetails)) {
      const legs = operation.legs.map(async (leg) => {
        const isPermitted =
          publicMemos || !mergeDetails(leg) || (getAccountOwner(leg.debit) === signer && !operation.approvals?.length);
        requireFormat(
          isPermitted,
          `leg ${JSON.stringify(leg.id)} has plaintext; its payer must pass it to encryptDetails before any approval`,
        );
        return (await this.encryptDetails(leg, deadlineMs)) as typeof leg;
      });
      return { ...operation, legs: await Promise.all(legs) };
    }
    const details = mergeDetails(operation);
    const { encryptedDetails, approvals }: OperationFields = operation;
    requireFormat(!details || !encryptedDetails, "operation has both encryptedDetails and a plaintext memo or details");
    if (!details) return { ...operation, details: undefined } as Operation;
    const withPublicMemo = { ...removeRemittance(operation), memo: details.memo } as Operation;
    requireFormat(
      !publicMemos || !details.elements?.length,
      "details.elements are always private; remove them or publicMemos",
    );
    if (publicMemos) return withPublicMemo;
    encodeContent({ ...withPublicMemo, memo: (operation as OperationFields).memo }); // Validates before any read.
    requireFormat(
      !approvals?.length,
      `operation ${JSON.stringify(operation.id)} has plaintext; call encryptDetails before any approval`,
    );
    const { debit, credit } = getTerms(operation);
    const recipient = [credit, debit]
      .map((account) => account && getAccountOwner(account))
      .find((owner) => owner && owner !== signer);
    const directory = await this.#getDirectory(recipient ?? signer, deadlineMs);
    const ownKey = this.#findOwnKey(directory);
    if (!ownKey) throw new NoEncryptionKeyError(signer, directory.members.get(signer)?.encryptionKey);
    // The ledger rejects a payment to a non-member, and nobody else can read it.
    return this.keyring.encryptDetails(
      signer,
      operation,
      ownKey,
      findEncryptionKey(directory, recipient ?? signer) ?? ownKey,
      this.network.getProtocolVersion(),
    );
  }

  /** Throws unless every approval of operation has a current key of its approver that may sign it. */
  async checkApprovalKeys({ kind, approvals = [] }: Operation, deadlineMs: number): Promise<void> {
    if (approvals.length === 0) return;
    const findInvalid = ({ members }: KeyDirectory) =>
      approvals.find(({ approver, key }) => {
        const role = members.get(approver)?.paymentKeys.find((paymentKey) => paymentKey.key.equals(key));
        return !role || role.isReadOnly || (role.isScreeningOnly && kind !== "accept" && kind !== "reject");
      });
    // The approver may have added the key since.
    const getMaxAgeMs = (keys: KeyDirectory) => (findInvalid(keys) ? 0 : MAX_APPROVAL_KEY_AGE_MS);
    const invalid = findInvalid(await this.#getRecentDirectory(getMaxAgeMs, deadlineMs));
    if (!invalid) return;
    throw new KeyCannotSignError(
      `key ${Buffer.from(invalid.key).toString("hex")} is no payment key of ${invalid.approver} ` +
        `that may approve a ${kind}`,
    );
  }

  /**
   * Compares retry with signer's original, apart from how the details are encrypted. The answer is "unknown" if they
   * differ only in details that the keyring cannot decrypt.
   */
  compareOperations(signer: string, original: Operation, retry: Operation): "equal" | "unknown" | "different" {
    if (original.kind === "group" && retry.kind === "group") {
      const hasEqualFields = isDeepStrictEqual({ ...original, legs: [] }, { ...retry, legs: [] });
      if (!hasEqualFields || original.legs.length !== retry.legs.length) return "different";
      const results = original.legs.map((leg, index) =>
        this.compareOperations(getAccountOwner(leg.debit), leg, retry.legs[index]!),
      );
      return (["different", "unknown"] as const).find((result) => results.includes(result)) ?? "equal";
    }
    // An import adds keys to a payment that a program sends without them.
    const keys = original.keys && retry.keys ? retry.keys : original.keys;
    const retryContent = encodeContent({ ...removeRemittance(retry), keys });
    if (!encodeContent(removeRemittance(original)).equals(retryContent)) return "different";
    const [left, right]: OperationFields[] = [original, retry];
    const [leftDetails, rightDetails] = [original, retry].map((operation) =>
      this.keyring.decryptDetails(signer, operation),
    );
    if (!leftDetails || !rightDetails) {
      if (![left!, right!].every(({ memo, encryptedDetails }) => memo || encryptedDetails)) return "different";
      return isDeepStrictEqual(left!.encryptedDetails, right!.encryptedDetails) ? "equal" : "unknown";
    }
    // A public memo has no elements to compare. An import adds them to a payment that a program sends without any.
    const hasOnlyMemo = left!.memo || right!.memo || (original.keys && !rightDetails.elements?.length);
    const isEqual = hasOnlyMemo ? leftDetails.memo === rightDetails.memo : isDeepStrictEqual(leftDetails, rightDetails);
    return isEqual ? "equal" : "different";
  }

  /** Returns the firm's encryption key, if the keyring has it. */
  #findOwnKey(directory: KeyDirectory): Buffer | undefined {
    const firmKey = findEncryptionKey(directory, this.options.signer);
    return this.keyring.publicKeys.find((key) => firmKey?.equals(key));
  }

  async #getDirectory(recipient: string, deadlineMs: number): Promise<KeyDirectory> {
    // An unknown recipient may have joined since, and the firm may have replaced a key that the keyring lacks.
    const getMaxAgeMs = (keys: KeyDirectory) =>
      keys.members.has(recipient) && this.#findOwnKey(keys) ? MAX_KEY_AGE_MS : 0;
    return this.#getRecentDirectory(getMaxAgeMs, deadlineMs);
  }

  async #getRecentDirectory(getMaxAgeMs: (keys: KeyDirectory) => number, deadlineMs: number): Promise<KeyDirectory> {
    const calledAtMs = performance.now();
    let directory = this.#directory;
    if (directory && calledAtMs - directory.requestedAtMs > KEY_REFRESH_AGE_MS) {
      this.#fetchDirectory(deadlineMs).result.catch(() => {}); // The keys in use stay valid until MAX_KEY_AGE_MS.
    }
    while (!directory || calledAtMs - directory.requestedAtMs > getMaxAgeMs(directory)) {
      directory = await awaitSharedRead(deadlineMs, () => this.#fetchDirectory(deadlineMs));
    }
    return directory;
  }

  /** Concurrent calls share one read. */
  #fetchDirectory(deadlineMs: number): SharedRead<KeyDirectory> {
    if (this.#fetch) return this.#fetch;
    const requestedAtMs = performance.now();
    const result = fetchMembers(this.network, deadlineMs, true)
      .then((members) => {
        if (members) return (this.#directory = { requestedAtMs, members, convertedKeys: new Map() });
        throw new FormatError(
          "the chain still runs protocol 1, which has no approvals, and under which every member can read a memo: " +
            "omit it, or set publicMemos",
        );
      })
      .finally(() => (this.#fetch = undefined));
    return (this.#fetch = { deadlineMs, result });
  }
}

function findEncryptionKey({ members, convertedKeys }: KeyDirectory, name: string): Buffer | undefined {
  const member = members.get(name);
  if (member && !convertedKeys.has(name)) convertedKeys.set(name, convertPublicKey(member.encryptionKey));
  return convertedKeys.get(name);
}
