package io.quorate.cluster.admin;

/**
 * One operation of the admin API, shared by its client and its server. The path starts with the API version.
 *
 * @param readOnly whether the operation changes nothing, so that a lost reply leaves no unknown outcome
 */
public record Endpoint<Q, R>(String path, boolean readOnly, Class<Q> requestType, Class<R> responseType) {
    public static final String PATH_PREFIX = "/v1/";

    public static <Q, R> Endpoint<Q, R> ofQuery(String name, Class<Q> requestType, Class<R> responseType) {
        return new Endpoint<>(PATH_PREFIX + name, true, requestType, responseType);
    }

    public static <Q, R> Endpoint<Q, R> ofCommand(String name, Class<Q> requestType, Class<R> responseType) {
        return new Endpoint<>(PATH_PREFIX + name, false, requestType, responseType);
    }

    /** Returns GET for a query without parameters, and POST for an operation with a JSON body. */
    public String getMethod() {
        return readOnly && requestType == Empty.class ? "GET" : "POST";
    }
}
