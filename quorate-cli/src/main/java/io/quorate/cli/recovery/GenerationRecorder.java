package io.quorate.cli.recovery;

import io.quorate.base.OperationException;
import io.quorate.cluster.ClusterFileEditor;
import io.quorate.cluster.GenerationId;
import io.quorate.cluster.GroupConfig;
import io.quorate.cluster.admin.GroupView;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Records the outcome of a recovery or restore in the cluster file. */
final class GenerationRecorder {
    private GenerationRecorder() {}

    /**
     * Returns a line break and the operator's next step, if {@code file} was written. An unwritable {@code file} is a failure only if a file names an earlier generation,
     * because the nodes agree on the first one without it.
     */
    static String recordGeneration(
            Path file, GroupConfig group, GroupView view, String groupId, Consumer<String> diagnostics) {
        GenerationId generation = GenerationId.createSuccessor(groupId, view.namedGenerations().stream());
        try {
            ClusterFileEditor.writeGeneration(file, group.name(), generation);
            return "\n%s now names generation=%s. Copy it to every host that has its own copy."
                    .formatted(file, generation);
        } catch (OperationException e) {
            String message = "%s; set 'generation: %s' under group %s in the cluster file of every host"
                    .formatted(e.getMessage(), generation, group.name());
            if (generation.number() > 1) {
                throw OperationException.ofFailure("the new generation exists, but " + message);
            }
            diagnostics.accept("warning: " + message);
            return "";
        }
    }
}
