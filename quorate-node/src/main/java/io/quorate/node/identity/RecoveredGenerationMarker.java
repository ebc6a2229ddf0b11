package io.quorate.node.identity;

import io.quorate.base.AtomicFiles;
import io.quorate.base.OperationException;
import io.quorate.cluster.GenerationId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The generation that this node has started or joined, in a local file until the node's cluster file names it. Not thread-safe. */
final class RecoveredGenerationMarker {
    private final Path file;
    private @Nullable GenerationId generation;

    RecoveredGenerationMarker(Path dataDirectory) {
        file = dataDirectory.resolve("recovered-generation");
        try {
            generation = Files.exists(file) ? GenerationId.parse(Files.readString(file)) : null;
        } catch (IOException | IllegalArgumentException e) {
            throw OperationException.ofFailure(
                    "cannot read %s; delete it if the cluster file is current".formatted(file), e);
        }
    }

    @Nullable
    GenerationId getGeneration() {
        return generation;
    }

    /** Deletes the file if {@code newGeneration} is null. */
    void saveGeneration(@Nullable GenerationId newGeneration) {
        if (Objects.equals(newGeneration, generation)) {
            return;
        }
        if (newGeneration == null) {
            try {
                Files.deleteIfExists(file);
            } catch (IOException e) {
                throw OperationException.ofFailure("cannot delete " + file, e);
            }
        } else {
            AtomicFiles.writePublicFile(file, newGeneration.toString());
        }
        generation = newGeneration;
    }
}
