package io.quorate.cluster.http;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * A decoded HTTP request.
 *
 * @param parameters the query parameters
 * @param authorization the Authorization header, or an empty string
 * @param isClientConnected false once nobody can receive the response
 */
public record WebRequest(
        String method,
        String path,
        Map<String, List<String>> parameters,
        String authorization,
        byte[] body,
        BooleanSupplier isClientConnected) {
    public Optional<String> findParameter(String name) {
        return parameters.getOrDefault(name, List.of()).stream().findFirst();
    }

    @Override
    public String toString() {
        return method + " " + path;
    }
}
