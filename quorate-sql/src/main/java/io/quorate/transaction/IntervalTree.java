package io.quorate.transaction;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The range locks of one index, which may overlap, as a treap that is ordered by their starts. Each node has the
 * highest end of its subtree, so a search visits only the subtrees that can contain its key. Not thread-safe.
 */
final class IntervalTree {
    private static final class Node {
        private final RangeLock range;
        private final int priority = ThreadLocalRandom.current().nextInt();
        private byte[] maxEnd;
        private @Nullable Node left;
        private @Nullable Node right;

        Node(RangeLock range) {
            this.range = range;
            maxEnd = range.end;
        }

        Node setChildren(@Nullable Node newLeft, @Nullable Node newRight) {
            left = newLeft;
            right = newRight;
            maxEnd = selectHigherEnd(selectHigherEnd(range.end, left), right);
            return this;
        }

        private static byte[] selectHigherEnd(byte[] end, @Nullable Node subtree) {
            return subtree != null && Arrays.compareUnsigned(subtree.maxEnd, end) > 0 ? subtree.maxEnd : end;
        }
    }

    private @Nullable Node root;
    private long nextSequence;

    boolean isEmpty() {
        return root == null;
    }

    void addRange(RangeLock range) {
        range.sequence = nextSequence++;
        root = insertNode(root, new Node(range));
    }

    void removeRange(RangeLock range) {
        root = removeNode(requireNonNull(root), range);
    }

    /** Adds the ranges that contain {@code key} to {@code result}. */
    void collectRanges(byte[] key, List<RangeLock> result) {
        collectRanges(root, key, result);
    }

    private static void collectRanges(@Nullable Node node, byte[] key, List<RangeLock> result) {
        if (node == null || Arrays.compareUnsigned(node.maxEnd, key) <= 0) {
            return;
        }
        collectRanges(node.left, key, result);
        if (Arrays.compareUnsigned(node.range.start, key) <= 0) {
            if (Arrays.compareUnsigned(key, node.range.end) < 0) {
                result.add(node.range);
            }
            collectRanges(node.right, key, result);
        }
    }

    private static Node insertNode(@Nullable Node parent, Node added) {
        if (parent == null) {
            return added;
        }
        if (isBefore(added.range, parent.range)) {
            Node child = insertNode(parent.left, added);
            return child.priority > parent.priority
                    ? child.setChildren(child.left, parent.setChildren(child.right, parent.right))
                    : parent.setChildren(child, parent.right);
        }
        Node child = insertNode(parent.right, added);
        return child.priority > parent.priority
                ? child.setChildren(parent.setChildren(parent.left, child.left), child.right)
                : parent.setChildren(parent.left, child);
    }

    private static @Nullable Node removeNode(Node node, RangeLock range) {
        if (node.range.equals(range)) {
            return joinTrees(node.left, node.right);
        }
        return isBefore(range, node.range)
                ? node.setChildren(removeNode(requireNonNull(node.left), range), node.right)
                : node.setChildren(node.left, removeNode(requireNonNull(node.right), range));
    }

    private static @Nullable Node joinTrees(@Nullable Node lower, @Nullable Node higher) {
        if (lower == null || higher == null) {
            return lower == null ? higher : lower;
        }
        return lower.priority > higher.priority
                ? lower.setChildren(lower.left, joinTrees(lower.right, higher))
                : higher.setChildren(joinTrees(lower, higher.left), higher.right);
    }

    private static boolean isBefore(RangeLock first, RangeLock second) {
        int order = Arrays.compareUnsigned(first.start, second.start);
        return order == 0 ? first.sequence < second.sequence : order < 0;
    }
}
