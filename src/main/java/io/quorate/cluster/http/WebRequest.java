package io.quorate.cluster.http;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A decoded HTTP request.
 *
 * @param parameters the query parameters
 * @param authorization the Authorization header, or an empty string
 */
public record WebRequest(
        String method, String path, Map<String, List<String>> parameters, String authorization, byte[] body) {
    public Optional<String> findParameter(String name) {
        return parameters.getOrDefault(name, List.of()).stream().findFirst();
    }

    @Override
    public String toString() {
        return method + " " + path;
    }
}
