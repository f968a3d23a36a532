<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.signonce</groupId>
    <artifactId>signonce-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>signonce-client</artifactId>
  <description>The Java SDK: wallet, terminal and ledger access.</description>
  <dependencies>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-rpc-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.httpcomponents.client5</groupId>
      <artifactId>httpclient5</artifactId>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-protocol</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-runtime-simulated</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
