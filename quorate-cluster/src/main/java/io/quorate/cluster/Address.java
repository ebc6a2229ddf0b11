package io.quorate.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and TCP port, written as {@code HOST:PORT} or {@code [IPV6]:PORT}. */
public record Address(String host, int port) {
    public static final String LOOPBACK_HOST = "127.0.0.1";

    private static final Pattern SYNTAX = Pattern.compile("(?:(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9.-]+)):)?(\\d{1,9})");

    public Address {
        if (port < 1 || port > 65_535) {
            throw new IllegalArgumentException("port=" + port + " is out of range, expected 1 to 65535");
        }
    }

    /** Parses {@code text}; a port without a host means the loopback interface. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Address parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not an address, expected HOST:PORT or PORT");
        }
        String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
        return new Address(host == null ? LOOPBACK_HOST : host, Integer.parseInt(matcher.group(3)));
    }

    public static Address ofLoopback(int port) {
        return new Address(LOOPBACK_HOST, port);
    }

    /** Resolves {@code host}, which can block on DNS. */
    public InetSocketAddress toSocketAddress() {
        return new InetSocketAddress(host, port);
    }

    /** Returns whether {@code host} is {@code localhost} or a loopback literal, without a DNS lookup. */
    public boolean isLoopback() {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }

    public boolean hasSameHost(Address other) {
        return host.equals(other.host) || (isLoopback() && other.isLoopback());
    }

    @JsonValue
    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
