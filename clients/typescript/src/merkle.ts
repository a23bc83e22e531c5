import { computeHash } from "./codec.js";
import { requireProof } from "./errors.js";

export function hashInterior(left: Buffer, right: Buffer): Buffer {
  return computeHash(Buffer.of(1), left, right);
}

/** Returns the index of the other child of the same parent. The ^ operator is limited to 31 bits. */
function getSiblingIndex(index: number): number {
  return index % 2 === 0 ? index + 1 : index - 1;
}

/** Returns the nodes of the path of leafIndex. A level on which the node has no sibling is omitted. */
function listSiblings(leafIndex: number, leafCount: number): { level: number; index: number }[] {
  // The index may come from JSON, and a fraction or a negative number has the path of another index.
  requireProof(Number.isInteger(leafIndex) && leafIndex >= 0, `index ${leafIndex} is not an unsigned integer`);
  requireProof(leafIndex < leafCount, `index ${leafIndex} is not below the operation count ${leafCount}`);
  const siblings = [];
  for (let level = 0, width = leafCount; width > 1; level++, width = Math.ceil(width / 2)) {
    const index = getSiblingIndex(Math.floor(leafIndex / 2 ** level));
    if (index < width) siblings.push({ level, index });
  }
  return siblings;
}

export function computeRoot(leaf: Buffer, leafIndex: number, leafCount: number, path: readonly Buffer[]): Buffer {
  const siblings = listSiblings(leafIndex, leafCount);
  requireProof(path.length === siblings.length, `path has ${path.length} hashes; expected ${siblings.length}`);
  return path.reduce(
    (node, sibling, step) =>
      siblings[step]!.index % 2 === 0 ? hashInterior(sibling, node) : hashInterior(node, sibling),
    leaf,
  );
}

/** Derives the path of each consecutive leaf from those of the first and the last. It verifies nothing. */
export function buildRangePaths(
  leaves: readonly Buffer[],
  firstIndex: number,
  leafCount: number,
  firstPath: readonly Buffer[],
  lastPath: readonly Buffer[],
): Buffer[][] {
  const nodes = new Map(leaves.map((leaf, offset) => [`0/${firstIndex + offset}`, leaf]));
  for (const [leafIndex, path] of [
    [firstIndex, firstPath],
    [firstIndex + leaves.length - 1, lastPath],
  ] as const) {
    for (const [step, { level, index }] of listSiblings(leafIndex, leafCount).entries()) {
      if (path[step]) nodes.set(`${level}/${index}`, path[step]);
    }
  }
  const getNode = (level: number, index: number): Buffer => {
    let node = nodes.get(`${level}/${index}`);
    if (node) return node;
    requireProof(level > 0, `range proof lacks leaf ${index}`);
    node = getNode(level - 1, 2 * index);
    if ((2 * index + 1) * 2 ** (level - 1) < leafCount) node = hashInterior(node, getNode(level - 1, 2 * index + 1));
    nodes.set(`${level}/${index}`, node);
    return node;
  };
  return leaves.map((_, offset) =>
    listSiblings(firstIndex + offset, leafCount).map(({ level, index }) => getNode(level, index)),
  );
}

/** Returns the root of at least one leaf, and a function that returns the path of a leaf. */
export function buildTree(leaves: readonly Buffer[]): { root: Buffer; getPath: (leafIndex: number) => Buffer[] } {
  const levels = [leaves];
  for (let nodes = leaves; nodes.length > 1; levels.push(nodes)) {
    const children = nodes;
    nodes = Array.from({ length: Math.ceil(children.length / 2) }, (_, index) => {
      const [left, right] = [children[2 * index]!, children[2 * index + 1]];
      return right ? hashInterior(left, right) : left;
    });
  }
  const getPath = (leafIndex: number) =>
    listSiblings(leafIndex, leaves.length).map(({ level, index }) => levels[level]![index]!);
  return { root: levels.at(-1)![0]!, getPath };
}
