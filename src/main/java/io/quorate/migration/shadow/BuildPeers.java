package io.quorate.migration.shadow;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The other nodes with which a {@link SharedScan} exchanges files. */
public interface BuildPeers {
    String getLocalNode();

    @Nullable
    String findPrimary();

    /** Returns the voters in the same order on every node. */
    List<String> listVoters();

    /** Returns the result of {@link SharedScan#answerRequest} on {@code node}. */
    byte[] sendRequest(String node, byte[] request) throws IOException;
}
