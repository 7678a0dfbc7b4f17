# docs/install.md says how to use this. With another release of Rust, the build would go without its guiding profile.
FROM rust:1.95.0-bookworm AS build
WORKDIR /src
COPY scripts/prerequisites scripts/
RUN scripts/prerequisites build
COPY . .
RUN cargo build --release --locked -p tributary && install --strip target/release/tributary /tributary

FROM debian:bookworm-slim
RUN useradd --uid 7400 --user-group --home-dir /var/lib/tributary tributary \
  && install -d -m 700 -o tributary -g tributary /var/lib/tributary
COPY --from=build /tributary /usr/bin/tributary
USER 7400:7400
WORKDIR /var/lib/tributary
EXPOSE 7400 7401 7402
ENTRYPOINT ["tributary"]
CMD ["--help"]
