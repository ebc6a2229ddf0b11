package io.quorate.node.storage;

import java.util.UUID;

/** The node that a data directory belongs to. It survives the loss of a disk, a recovery and a restore. */
public record StorageOwner(UUID clusterId, String nodeId) {}
